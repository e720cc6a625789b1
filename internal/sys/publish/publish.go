// Package publish has release stores, with which a single writer shows new data to lock-free readers. On amd64 every
// store is one. The stores of sync/atomic also wait for all earlier ones to leave the processor, which often takes a cache miss.
//
// Unlike those, a release store may follow a later load. So it must not be used where the writer then checks what readers did.
package publish
