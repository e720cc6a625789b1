package httpapi

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestDeletionRefusesAnEdgeInAnotherUnit(t *testing.T) {
	for edges, expected := range map[string]bool{
		"end=1764877230000": false, "start=-1764877230000": false, "end=1764877230": true, "start=0": true, "": true,
		"start=20140410": false, "end=20140410": false, "start=2000": true,
	} {
		request := httptest.NewRequest(http.MethodPost, "/api/v1/delete?match[]=power&"+edges, nil)
		if err := request.ParseForm(); err != nil {
			t.Fatal(err)
		}
		parameters := newReadParameters(request)
		parameters.parseDeletion()
		if (parameters.err == nil) != expected {
			t.Errorf("%s: error %v, expected acceptance %t", edges, parameters.err, expected)
		}
	}
}
