package query

import (
	"github.com/juniper-grid/sensorlog/internal/query/exec"
	"github.com/juniper-grid/sensorlog/internal/query/fanout"
	"github.com/juniper-grid/sensorlog/internal/query/pages"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
)

// This file repeats the names that callers of a Service need, so that they import no subpackage.

// Config holds the dependencies of a Service.
type Config = fanout.Config

// Engine is the part of engine.Engine that queries use.
type Engine = fanout.Engine

// Router selects the shards of a query.
type Router = fanout.Router

// Transport is the part of transport.Transport that queries use.
type Transport = fanout.Transport

// Session makes consecutive reads see one snapshot of each shard.
type Session = fanout.Session

// Request holds what all kinds of query have in common.
type Request = plan.Request

// Consistency chooses the replica that answers for a shard.
type Consistency = plan.Consistency

// RegexpMeter sums the sizes of a request's regular expressions.
type RegexpMeter = plan.RegexpMeter

// Series names a series or a group in a result.
type Series = pages.Series

// LatestReadings holds one reading for each of some series of a source.
type LatestReadings = pages.LatestReadings

// A ReadingsVisitor receives a chunk of one series.
type ReadingsVisitor = pages.ReadingsVisitor

// A LatestVisitor receives the latest readings of a source.
type LatestVisitor = pages.LatestVisitor

// A BucketsVisitor receives a chunk of the aggregates of one series or group.
type BucketsVisitor = pages.BucketsVisitor

// The consistency levels, and the defaults and bounds of a Request.
const (
	ConsistencyLeader   = plan.ConsistencyLeader
	ConsistencyFollower = plan.ConsistencyFollower
	DefaultTimeout      = plan.DefaultTimeout
	MaxTimeout          = plan.MaxTimeout
	DefaultMaxSeries    = plan.DefaultMaxSeries
	ClockSlack          = plan.ClockSlack
)

// Every error of a Service wraps one of these, unless it comes from the caller's visitor or context.
var (
	ErrInvalid     = plan.ErrInvalid
	ErrLimit       = plan.ErrLimit
	ErrOverloaded  = plan.ErrOverloaded
	ErrUnavailable = plan.ErrUnavailable
	ErrTimeout     = plan.ErrTimeout
)

// The errors of a read in a Session. ErrSnapshotLost wraps ErrUnavailable.
var (
	ErrSnapshotsNotHeld = fanout.ErrSnapshotsNotHeld
	ErrSnapshotLost     = plan.ErrSnapshotLost
)

// The functions that callers of a Service need.
var (
	ParseSelectors       = plan.ParseSelectors
	SimplifyLiteralLists = plan.SimplifyLiteralLists
	NewTimeoutError      = plan.NewTimeoutError
	RecoverPanic         = plan.RecoverPanic
	WithInterruption     = exec.WithInterruption
)
