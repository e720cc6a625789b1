package transport

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"
)

func TestFrameConnectionEndsWithItsCertificate(t *testing.T) {
	var offset atomic.Int64
	config := buildTLSConfig(t)
	config.Time = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
	first, second := startPair(t, Config{TLS: config})
	sendUntilDelivered(t, first, second, 1)
	offset.Store(int64(2 * time.Hour))
	const lateNumber = 1 << 30
	first.Send(2, buildFrame(lateNumber, 0))
	var result error
	waitUntil(t, "the frame arrives, or the connection closes", func() bool {
		if numbers := second.copyNumbers(); numbers[len(numbers)-1] == lateNumber {
			result = errors.New("a frame has arrived after the expiry of its sender's certificate")
		}
		return result != nil || first.disconnectCount.Load() > 0
	})
	requireNoError(t, result)
}

func TestIdleCallAndExchangeConnectionsEndWithTheirCertificate(t *testing.T) {
	var offset atomic.Int64
	config := buildTLSConfig(t)
	config.Time = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
	first, second := startPair(t, Config{TLS: config})
	second.Handle("/call", callerHandler)
	second.HandleExchange("/exchange", echoRequest)
	for _, isExpired := range []bool{false, true} {
		_, callErr := readReply(first.Call(t.Context(), 2, "/call", nil))
		_, exchangeErr := readReply(first.Exchange(t.Context(), 2, "/exchange", []byte("request")))
		if (callErr != nil) != isExpired || (exchangeErr != nil) != isExpired {
			t.Fatalf("isExpired = %t, but the call has error %v and the exchange %v", isExpired, callErr, exchangeErr)
		}
		offset.Store(int64(2 * time.Hour))
	}
	if _, err := first.Call(t.Context(), 2, "/call", nil); !IsPeerCertificateExpired(err) {
		t.Errorf("error = %v, expected an expired certificate of the peer", err)
	}
}
