package mapupdate

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/mapsync"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

const (
	// adminLogRecordKey names the record that holds the adminLog.
	adminLogRecordKey = "admin_changes"
	// maxAdminLogEntries bounds the admin changes that can commit between the issue of a Precondition and its use.
	maxAdminLogEntries = 128
)

// errAlreadyApplied reports a further copy of a committed admin change.
var errAlreadyApplied = errors.New("the admin change is already applied")

// Precondition binds one admin change of the cluster map to the version that its client has read. The change applies at most
// once, and only if no other admin change of its subject has committed since. The zero value binds nothing.
type Precondition struct {
	ClusterID string `json:"cluster_id"`
	// Epoch is the metadata group's, because a forced recovery can repeat values of ChangeCount.
	Epoch       uint32 `json:"epoch"`
	ChangeCount uint64 `json:"change_count"`
	RequestID   string `json:"request_id"`
}

// String returns the input of ParsePrecondition, or "" for the zero value.
func (p Precondition) String() string {
	if p == (Precondition{}) {
		return ""
	}
	return fmt.Sprintf("%s.%d.%d.%s", p.ClusterID, p.Epoch, p.ChangeCount, p.RequestID)
}

// ParsePrecondition reverses Precondition.String. It mixes requestContent into the request ID,
// so that a different request with the same precondition is not taken for a copy.
func ParsePrecondition(text, requestContent string) (Precondition, error) {
	if fields := strings.Split(text, "."); len(fields) == 4 {
		epoch, epochErr := strconv.ParseUint(fields[1], 10, 32)
		changeCount, countErr := strconv.ParseUint(fields[2], 10, 64)
		if epochErr == nil && countErr == nil {
			return Precondition{fields[0], uint32(epoch), changeCount, computeShortHash(fields[3] + "." + requestContent)}, nil
		}
	}
	return Precondition{}, fmt.Errorf("precondition is %.100q, expected a value from GET /api/v1/precondition", text)
}

func computeShortHash(text string) string {
	hash := sha256.Sum256([]byte(text))
	return base64.RawURLEncoding.EncodeToString(hash[:9])
}

type preconditionKey struct{}

// WithPrecondition returns the context of one admin change, for Client.ChangeRecord or Client.SetNodeState.
func WithPrecondition(ctx context.Context, precondition Precondition) context.Context {
	return context.WithValue(ctx, preconditionKey{}, precondition)
}

// adminChange identifies an Request of an operator.
type adminChange struct {
	Precondition
	// Subject names what is changed, such as `node "n2"`. Changes of different subjects do not conflict.
	Subject string `json:"subject"`
}

// adminLog counts the committed admin changes, including those without effect, and lists the latest, oldest first.
type adminLog struct {
	ChangeCount uint64          `json:"change_count"`
	Entries     []adminLogEntry `json:"entries"`
}

type adminLogEntry struct {
	RequestID   string `json:"request"`
	SubjectHash string `json:"subject"`
}

func decodeAdminLog(m *clustermap.Map) (log adminLog, err error) {
	if record := m.Records[adminLogRecordKey]; record != "" {
		if err := json.Unmarshal([]byte(record), &log); err != nil {
			return log, fmt.Errorf("parsing the record %q: %w", adminLogRecordKey, err)
		}
	}
	return log, nil
}

// checkPrecondition returns errAlreadyApplied or a refusal unless c may apply to current. It accepts a nil receiver.
func (c *adminChange) checkPrecondition(current *clustermap.Map) error {
	if c == nil {
		return nil
	}
	log, err := decodeAdminLog(current)
	if err != nil {
		return err
	}
	const remedy = "check the present state, and repeat the command if the change is still needed"
	subjectHash := computeShortHash(c.Subject)
	laterCount := log.ChangeCount - c.ChangeCount
	switch {
	case c.ClusterID != current.ClusterID:
		return rpc.Refusef("nothing was changed: the precondition is of cluster %.40q, and this is cluster %q", c.ClusterID, current.ClusterID)
	case slices.Contains(log.Entries, adminLogEntry{c.RequestID, subjectHash}):
		return errAlreadyApplied
	case c.Epoch != current.Epoch():
		return rpc.Refusef("the request was refused, because its precondition precedes a forced recovery of the metadata group; %s", remedy)
	case c.ChangeCount > log.ChangeCount || laterCount > uint64(len(log.Entries)):
		return rpc.Refusef("the request was refused, because its precondition is not among the last %d admin changes; %s", maxAdminLogEntries, remedy)
	}
	laterEntries := log.Entries[len(log.Entries)-int(laterCount):]
	if slices.ContainsFunc(laterEntries, func(entry adminLogEntry) bool { return entry.SubjectHash == subjectHash }) {
		return rpc.Refusef("nothing was changed: another request has changed %s since this one began; %s", c.Subject, remedy)
	}
	return nil
}

// appendToLog records c in next, unless checkPrecondition fails. It accepts a nil receiver.
func (c *adminChange) appendToLog(next *clustermap.Map) error {
	if err := c.checkPrecondition(next); c == nil || err != nil {
		return err
	}
	log, _ := decodeAdminLog(next) // checkPrecondition has decoded it.
	log.ChangeCount++
	log.Entries = append(log.Entries[max(0, len(log.Entries)+1-maxAdminLogEntries):], adminLogEntry{c.RequestID, computeShortHash(c.Subject)})
	encoded, _ := json.Marshal(log) // Every field can be encoded.
	return swapRecord(next, RecordSwap{adminLogRecordKey, next.Records[adminLogRecordKey], string(encoded)})
}

// IssuePrecondition returns a Precondition of the committed map, with a new request ID.
// It returns the zero value while the cluster has a node whose release would ignore one.
func (c *Client) IssuePrecondition(ctx context.Context) (Precondition, error) {
	refreshCtx, cancel := context.WithTimeout(ctx, rpc.OperationTimeout)
	defer cancel()
	current, err := c.syncer.ReadMap(refreshCtx, mapsync.Linearizable)
	if err != nil {
		return Precondition{}, fmt.Errorf("nothing was changed: reading the cluster map: %w", err)
	}
	// A client that has disconnected before the read may have made a later change, which the precondition would permit to undo.
	if err := ctx.Err(); err != nil {
		return Precondition{}, fmt.Errorf("nothing was changed: %w", err)
	}
	log, err := decodeAdminLog(current)
	if err != nil || current.FormatVersion < topology.Format6 {
		return Precondition{}, err
	}
	return Precondition{current.ClusterID, current.Epoch(), log.ChangeCount, computeShortHash(rand.Text())}, nil
}

// bindAdminChange uses the precondition of ctx, and otherwise issues one. It returns nil if the cluster supports none.
func (c *Client) bindAdminChange(ctx context.Context, subject string) (_ *adminChange, err error) {
	precondition, isGiven := ctx.Value(preconditionKey{}).(Precondition)
	if !isGiven {
		precondition, err = c.IssuePrecondition(ctx)
	}
	if precondition == (Precondition{}) {
		return nil, err
	}
	return &adminChange{precondition, subject}, nil
}
