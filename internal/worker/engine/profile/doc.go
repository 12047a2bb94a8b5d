// Package profile identifies everything that an engine reads at its start, except
// the weights' values. An engine can swap between versions of equal profiles.
//
// A profile has the command and the environment; the release file without its checks; the name, type and shape of each
// tensor in the top-level safetensors files; and the content of every other file. It omits these, unless the command
// names them:
//
//   - The tensors' values, their division into files, and the index of those files.
//   - The chat template, and the sampling defaults, max_new_tokens and eos_token_id of generation_config.json, if the
//     engine can replace them.
//   - Documents, licences, images, a trainer's state, _name_or_path and transformers_version.
package profile
