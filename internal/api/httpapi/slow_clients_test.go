package httpapi

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

func TestOldestSlowClientIsAbortedOnlyWhenMemoryIsShort(t *testing.T) {
	for name, text := range map[string]string{
		"upload": "POST / HTTP/1.1\r\nHost: h\r\nContent-Length: 100\r\n\r\nx",
		"answer": "GET / HTTP/1.1\r\nHost: h\r\n\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			budget := memory.NewBudget(1 << 30)
			clients := newSlowClients(budget, memory.Queries)
			started := make(chan struct{})
			failed := make(chan string, 2)
			handler := func(response http.ResponseWriter, request *http.Request) {
				started <- struct{}{}
				_, err := io.ReadAll(request.Body)
				for err == nil {
					_, err = response.Write(make([]byte, 64<<20))
				}
				failed <- request.RemoteAddr
			}
			guard := clients.guardRead
			if name == "upload" {
				guard = clients.guardWrite
			}
			server := httptest.NewServer(guard(handler))
			defer server.Close()
			var addresses []string
			for range 2 {
				socket, err := net.Dial("tcp", server.Listener.Addr().String())
				if err != nil {
					t.Fatal(err)
				}
				defer socket.Close()
				_, _ = io.WriteString(socket, text) // A failure shows as a handler that never starts.
				<-started
				addresses = append(addresses, socket.LocalAddr().String())
				for clients.countWaits() < len(addresses) {
					time.Sleep(time.Millisecond)
				}
			}
			time.Sleep(minAbortedWait)
			clients.abortIfMemoryIsShort()
			if count := clients.countWaits(); count != 2 {
				t.Fatalf("%d of 2 clients remain although memory is free", count)
			}
			budget.ForceCharge(memory.Queries, budget.LimitBytes(memory.Queries)/2)
			clients.abortIfMemoryIsShort()
			if address := <-failed; address != addresses[0] {
				t.Errorf("the request of %s was aborted, expected the older one of %s", address, addresses[0])
			}
			time.Sleep(pressureCheckInterval)
			clients.abortIfMemoryIsShort()
			if count := clients.countWaits(); count != 1 {
				t.Errorf("%d clients remain, expected the last one", count)
			}
		})
	}
}

func (s *slowClients) countWaits() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.waits)
}

func TestFormIsChargedAndLimited(t *testing.T) {
	for _, test := range []struct {
		limitBytes     int64
		formBytes      int
		expectedStatus int
		expectedText   string
	}{
		{0, 1000, http.StatusOK, ""},
		{1 << 30, maxFormBytes, http.StatusOK, ""},
		{1 << 30, maxFormBytes + 1, http.StatusBadRequest, "limit of 10485760 bytes"},
		{10 << 20, 1 << 20, http.StatusServiceUnavailable, "--memory-limit"},
	} {
		budget := memory.NewBudget(test.limitBytes)
		response := httptest.NewRecorder()
		newSlowClients(budget, memory.Queries).guardRead(func(_ http.ResponseWriter, request *http.Request) {
			if count, _ := io.Copy(io.Discard, request.Body); count != int64(test.formBytes) {
				t.Errorf("the handler received %d of %d bytes", count, test.formBytes)
			}
		})(response, httptest.NewRequest(http.MethodPost, "/", strings.NewReader(strings.Repeat("x", test.formBytes))))
		if response.Code != test.expectedStatus || !strings.Contains(response.Body.String(), test.expectedText) || budget.UsedBytes(memory.Queries) != 0 {
			t.Errorf("%+v: the answer is %d %q, and %d bytes stay charged", test, response.Code, response.Body, budget.UsedBytes(memory.Queries))
		}
	}
}
