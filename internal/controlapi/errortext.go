package controlapi

import "strings"

// maxErrorSize bounds each error of a report, in bytes. The reports of a whole site share one lease renewal.
const maxErrorSize = 2048

// EncodeError returns the start of err's message as valid UTF-8, without which a report cannot be marshaled. It returns "" for nil.
func EncodeError(err error) string {
	if err == nil {
		return ""
	}
	message := strings.ToValidUTF8(err.Error(), "\uFFFD")
	if len(message) > maxErrorSize {
		return strings.ToValidUTF8(message[:maxErrorSize], "") + "..."
	}
	return message
}
