package s3

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// listingValidator fails a listing that gets status 200 with another document, such as a proxy's error page.
// The client would take that for an empty last page.
type listingValidator struct{ transport http.RoundTripper }

func (v listingValidator) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := v.transport.RoundTrip(request)
	if err != nil || response.StatusCode != http.StatusOK || !request.URL.Query().Has("list-type") {
		return response, err
	}
	defer response.Body.Close()
	var root struct {
		XMLName xml.Name
	}
	body, err := io.ReadAll(response.Body)
	if err == nil {
		err = xml.Unmarshal(body, &root)
	}
	// The client accepts any name, so a compatible server may use another one.
	if err == nil && !strings.HasPrefix(root.XMLName.Local, "List") {
		err = fmt.Errorf("the response has the root element %.40q, expected ListBucketResult", root.XMLName.Local)
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	if err != nil {
		response.Body = io.NopCloser(failingReader{err})
	}
	return response, nil
}

type failingReader struct{ err error }

func (r failingReader) Read([]byte) (int, error) { return 0, r.err }
