package security

import (
	"context"
	"errors"
	"reflect"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/mapsync"
)

// fakeGroup is the committed state of a metadata group.
type fakeGroup struct {
	mutex        sync.Mutex
	record       string
	isDown       bool
	refreshCount int
}

// fakeAgent receives a map only when it asks for one. Each refresh takes 10 ms after it has read the record.
type fakeAgent struct {
	group   *fakeGroup
	observe func(*clustermap.Map)
}

func (a *fakeAgent) Subscribe(observe func(*clustermap.Map)) { a.observe = observe }

func (a *fakeAgent) ReadMap(_ context.Context, level mapsync.ReadLevel) (*clustermap.Map, error) {
	if level == mapsync.NodeQuorum {
		return nil, errors.New("no other node answers")
	}
	a.group.mutex.Lock()
	a.group.refreshCount++
	record, isDown := a.group.record, a.group.isDown
	a.group.mutex.Unlock()
	time.Sleep(10 * time.Millisecond)
	if isDown {
		return nil, errors.New("the metadata group has no leader")
	}
	current := &clustermap.Map{Records: map[string]string{recordKey: record}}
	a.observe(current)
	return current, nil
}

func (a *fakeAgent) ReplicateMap(context.Context) []string { return nil }

// UpdateRecord runs change twice, as the agent does after a controller failure.
func (a *fakeAgent) UpdateRecord(_ context.Context, key string, change func(string) (string, error)) error {
	if key != recordKey {
		return nil
	}
	a.group.mutex.Lock()
	defer a.group.mutex.Unlock()
	for range 2 {
		next, err := change(a.group.record)
		if err != nil {
			return err
		}
		a.group.record = next
	}
	a.observe(&clustermap.Map{Records: map[string]string{key: a.group.record}})
	return nil
}

func (a *fakeAgent) ChangeRecord(ctx context.Context, _, key string, change func(string) (string, error)) error {
	return a.UpdateRecord(ctx, key, change)
}

func (g *fakeGroup) newStore(hasCertificates bool) *TokenStore {
	return NewTokenStore(&fakeAgent{group: g}, hasCertificates)
}

func createToken(t testing.TB, store *TokenStore, roles Roles) IssuedToken {
	t.Helper()
	issued, err := store.Create(t.Context(), roles, "gateway", "")
	if err != nil {
		t.Fatal(err)
	}
	return issued
}

// requireRoles expects ErrInvalidToken if expected is empty.
func requireRoles(t *testing.T, store *TokenStore, secret string, expected Roles) {
	t.Helper()
	actual, _, err := store.Authenticate(t.Context(), secret)
	if actual != expected || errors.Is(err, ErrInvalidToken) != (expected == 0) {
		t.Fatalf("Authenticate = %q, %v; expected %q", actual, err, expected)
	}
}

func TestRotationAndRevocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := &fakeGroup{}
		store := group.newStore(true)
		first := createToken(t, store, Read|Write)
		second, err := store.Rotate(t.Context(), first.ID, time.Hour, "")
		if err != nil || second.Description != first.Description {
			t.Fatalf("Rotate = %+v, %v", second, err)
		}
		if _, err := store.Rotate(t.Context(), first.ID, 24*time.Hour, ""); err != nil { // It must not extend the overlap.
			t.Fatal(err)
		}
		if strings.Contains(group.record, strings.TrimPrefix(first.Secret, secretPrefix)) {
			t.Fatalf("the record contains a secret: %s", group.record)
		}
		time.Sleep(time.Hour - time.Second)
		requireRoles(t, store, first.Secret, Read|Write)
		requireRoles(t, store, second.Secret, Read|Write)
		time.Sleep(time.Second)
		requireRoles(t, store, first.Secret, 0)
		requireRoles(t, store, second.Secret, Read|Write)
		if tokens, err := store.List(t.Context()); err != nil || len(tokens) != 2 || tokens[0].ID != second.ID {
			t.Fatalf("List = %+v, %v; expected the two replacements", tokens, err)
		}
		if _, err := store.Revoke(t.Context(), second.ID); err != nil {
			t.Fatal(err)
		}
		requireRoles(t, store, second.Secret, 0)
		if _, err := store.Revoke(t.Context(), second.ID); err != nil {
			t.Fatalf("the second Revoke returned %v, expected nil", err)
		}
		if _, err := store.Revoke(t.Context(), "misspelled"); !errors.Is(err, errUnknownID) {
			t.Fatalf("Revoke of another ID returned %v, expected %v", err, errUnknownID)
		}
	})
}

func TestChangeWithTheClientsHashIsIdempotent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := (&fakeGroup{}).newStore(true)
		first, second := GenerateSecret(), GenerateSecret()
		requireOnlyToken := func(secret string, issued IssuedToken, err error) {
			t.Helper()
			tokens, listErr := store.List(t.Context())
			if err != nil || listErr != nil || issued.Secret != "" || len(tokens) != 1 || !reflect.DeepEqual(tokens[0], issued.Token) {
				t.Fatalf("issued %+v with errors %v and %v, and the tokens are %+v; expected that one, without a secret", issued, err, listErr, tokens)
			}
			requireRoles(t, store, secret, Write)
		}
		for range 2 {
			issued, err := store.Create(t.Context(), Write, "gateway", HashSecret(first))
			requireOnlyToken(first, issued, err)
		}
		_, otherRolesErr := store.Create(t.Context(), Admin, "gateway", HashSecret(first))
		_, sameSecretErr := store.Rotate(t.Context(), ComputeTokenID(first), 0, HashSecret(first))
		for range 2 {
			issued, err := store.Rotate(t.Context(), ComputeTokenID(first), 0, HashSecret(second))
			requireOnlyToken(second, issued, err)
		}
		_, revokedErr := store.Create(t.Context(), Write, "gateway", HashSecret(first))
		if otherRolesErr == nil || sameSecretErr == nil || revokedErr == nil {
			t.Fatalf("errors %v, %v and %v; expected three refusals of a used secret", otherRolesErr, sameSecretErr, revokedErr)
		}
		requireRoles(t, store, first, 0)
	})
}

func TestUnseenTokenIsNeverInvalid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := &fakeGroup{}
		issuer, lagging := group.newStore(true), group.newStore(true)
		// This refresh reads the record before the token exists, and ends after the token is presented.
		go func() { _, _, _ = lagging.Authenticate(t.Context(), secretPrefix+"unknown") }()
		time.Sleep(time.Millisecond)
		known := createToken(t, issuer, Write)
		requireRoles(t, lagging, known.Secret, Write)

		unseen := createToken(t, issuer, Write)
		group.isDown = true
		if _, _, err := lagging.Authenticate(t.Context(), unseen.Secret); err == nil || errors.Is(err, ErrInvalidToken) {
			t.Fatalf("Authenticate without the metadata group returned %v, expected a temporary error", err)
		}
		requireRoles(t, lagging, known.Secret, Write)
		requireRoles(t, lagging, "password", 0)
	})
}

func TestUnknownTokensShareRefreshes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := &fakeGroup{}
		store := group.newStore(true)
		var requests sync.WaitGroup
		for range 1000 {
			requests.Go(func() { requireRoles(t, store, secretPrefix+"unknown", 0) })
			time.Sleep(time.Millisecond)
		}
		requests.Wait()
		if limit := int(time.Second/refreshInterval) + 2; group.refreshCount > limit {
			t.Fatalf("%d refreshes in one second, expected at most %d", group.refreshCount, limit)
		}
	})
}

func TestClusterWithoutCertificatesKeepsAnAdminToken(t *testing.T) {
	store := (&fakeGroup{}).newStore(false)
	if _, err := store.Create(t.Context(), Write, "", ""); err == nil || store.IsRequired() {
		t.Fatalf("a write token as the first: error %v, IsRequired %t; expected a refusal", err, store.IsRequired())
	}
	admin := createToken(t, store, Admin)
	if _, err := store.Revoke(t.Context(), admin.ID); err == nil || !store.IsRequired() {
		t.Fatalf("revoking the only admin token: error %v, IsRequired %t; expected a refusal", err, store.IsRequired())
	}
	if _, err := store.Rotate(t.Context(), admin.ID, 0, ""); err != nil {
		t.Fatal(err)
	}
	requireRoles(t, store, admin.Secret, 0)
}

func TestUnreadableRecordGrantsNothing(t *testing.T) {
	store := (&fakeGroup{record: `{"format_version":2}`}).newStore(false)
	roles, _, err := store.Authenticate(t.Context(), secretPrefix+"unknown")
	if roles != 0 || err == nil || errors.Is(err, ErrInvalidToken) || !store.IsRequired() {
		t.Fatalf("Authenticate = %q, %v, IsRequired = %t; expected a temporary error", roles, err, store.IsRequired())
	}
}

func FuzzDecodeRecord(f *testing.F) {
	f.Add(`{"format_version":1,"tokens":[{"id":"a","roles":"read,write","sha256":"00","expires_at":"2100-01-01T00:00:00Z"}]}`)
	f.Fuzz(func(t *testing.T, encoded string) {
		if record, err := decodeRecord(encoded); err == nil && record.FormatVersion != recordFormatVersion {
			t.Fatalf("accepted format version %d", record.FormatVersion)
		}
	})
}

func BenchmarkAuthenticate(b *testing.B) {
	store := (&fakeGroup{}).newStore(true)
	var secret string
	for range 300 {
		secret = createToken(b, store, Write).Secret
	}
	b.ReportAllocs()
	for b.Loop() {
		if _, _, err := store.Authenticate(b.Context(), secret); err != nil {
			b.Fatal(err)
		}
	}
}
