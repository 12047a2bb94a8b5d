package apikey

import (
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// EncodeKeys converts keys to messages.
func EncodeKeys(keys ...Key) []*controlv1.ApiKey {
	messages := make([]*controlv1.ApiKey, len(keys))
	for index, key := range keys {
		messages[index] = &controlv1.ApiKey{
			Name: key.Name, Sha256: key.SHA256[:], RequestsPerSecond: key.RequestsPerSecond, Burst: int64(key.Burst), ClientIds: key.ClientIDs,
			Priority: int32(key.Priority), MaxStreams: int64(key.MaxStreamCount), Region: string(key.Region),
		}
	}
	return messages
}

// DecodeKeys is the inverse of EncodeKeys.
func DecodeKeys(messages []*controlv1.ApiKey) []Key {
	keys := make([]Key, len(messages))
	for index, message := range messages {
		keys[index] = Key{
			Name: message.GetName(), RequestsPerSecond: message.GetRequestsPerSecond(), Burst: int(message.GetBurst()), ClientIDs: message.GetClientIds(),
			Priority: core.Priority(message.GetPriority()), MaxStreamCount: int(message.GetMaxStreams()), Region: core.RegionName(message.GetRegion()),
		}
		copy(keys[index].SHA256[:], message.GetSha256())
	}
	return keys
}
