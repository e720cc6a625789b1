package history

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/juniper-grid/sensorlog/client"
	"github.com/juniper-grid/sensorlog/test/apiclient"
)

// binaryClientNames take the role of node URLs for binary batches.
var binaryClientNames = []string{"routing-client", "non-routing-client"}

// binaryClients holds a Go client for each of binaryClientNames.
type binaryClients map[string]*client.Client

func openBinaryClients(options Options) (binaryClients, error) {
	clients := binaryClients{}
	for index, name := range binaryClientNames {
		opened, err := client.New(client.Config{
			URLs: options.URLs, Token: options.Credentials.Token, TLS: options.Credentials.TLS.Clone(), DisableRouting: index > 0,
		})
		if err != nil {
			clients.close()
			return nil, err
		}
		clients[name] = opened
	}
	return clients, nil
}

func (b binaryClients) close() {
	for _, opened := range b {
		_ = opened.Close() // Each abandoned batch is recorded as a write without a response.
	}
}

// writeBatch returns the status that a text write with the same result has.
func (b binaryClients) writeBatch(clientName string, seed uint64, batch *Batch) apiclient.WriteResult {
	encoded := client.Batch{ID: batch.ID}
	visitLines(seed, batch, func(measurement string, tags map[string]string, timestamp time.Time, fields []field) {
		var converted []client.Field
		for _, field := range fields {
			converted = append(converted, field.convert())
		}
		source, err := client.NewSource("", measurement, tags)
		if err = errors.Join(err, encoded.Add(source, timestamp, converted...)); err != nil {
			panic(fmt.Sprintf("encode batch %d: %v", batch.Number, err))
		}
	})
	switch err := b[clientName].Write(context.Background(), &encoded); {
	case err == nil:
		return apiclient.WriteResult{Status: http.StatusNoContent}
	case errors.Is(err, client.ErrConflict):
		return apiclient.WriteResult{Status: http.StatusUnprocessableEntity}
	case errors.Is(err, client.ErrClosed):
		return apiclient.WriteResult{Message: err.Error()}
	default:
		return apiclient.WriteResult{Status: http.StatusInternalServerError, Message: err.Error()}
	}
}

func (f field) convert() client.Field {
	switch value := f.value.(type) {
	case float64:
		return client.Float(f.name, value)
	case int64:
		return client.Int(f.name, value)
	case uint64:
		return client.Uint(f.name, value)
	case bool:
		return client.Bool(f.name, value)
	default:
		return client.String(f.name, value.(string))
	}
}
