package main

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

// A node of release 0.6.0 refuses a parameter that it does not know, even an empty one.
func TestChangesOmitsAnUnusedEndField(t *testing.T) {
	hasEndField := make(chan bool, 1)
	node := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost && request.ParseForm() == nil {
			hasEndField <- request.Form.Has("end_field")
		}
	}))
	defer node.Close()
	command := changesCommand{clientFlags: clientFlags{URL: []string{node.URL}}, Selectors: []string{"power"}}
	_ = command.printAnswer(t.Context()) // The answer is empty.
	if len(hasEndField) == 0 || <-hasEndField {
		t.Error("the node got no request, or one with end_field; expected one without it")
	}
}
