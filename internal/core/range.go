package core

import (
	"cmp"
	"fmt"
)

// CheckRange returns an error that names key unless minimum <= value <= maximum.
// NaN is in no range.
func CheckRange[Value cmp.Ordered](key string, value, minimum, maximum Value) error {
	if value >= minimum && value <= maximum {
		return nil
	}
	return fmt.Errorf("%s is %v, must be between %v and %v", key, value, minimum, maximum)
}
