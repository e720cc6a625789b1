// Package transporttest helps tests that close a listener and later listen on its address again.
package transporttest

import (
	"fmt"
	"math/rand/v2"
)

// ChooseAddress returns port 0 on a random address in 127.0.0.0/8. On 127.0.0.1, any other process may take a port while it is closed.
func ChooseAddress() string {
	return fmt.Sprintf("127.%d.%d.%d:0", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
}
