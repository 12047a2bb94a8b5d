// Package integrity finds the signs of an incomplete or ambiguous copy of a model. An engine
// can load such a model and serve wrong output. Files of unknown formats are opaque, and always pass.
//
// A defect is certain, such as a truncated file. A suspicion is a guess from what other models
// look like, so it may stop a push, but never a stored version.
//
// These are defects:
//
//   - A Git LFS pointer, or a download's leftover such as model.gguf.part.
//   - A safetensors, GGUF or PyTorch file that is empty, has text or zeros, or whose header, ZIP directory or pickled
//     storages contradict its size.
//   - A truncated generation_config.json, which vLLM would ignore, and a .json, .jinja or .txt file that ends with
//     zeros.
//   - Two values of one tensor in the files that an engine loads together. The files of different ranks are not
//     compared.
//   - A missing shard of an index or of a numbered series.
//
// These are suspicions:
//
//   - A config.json that names an architecture, without weights beside it.
//   - A tensor file that has only zeros after its header, or from the middle of a matrix's row.
//   - A tensor that only the index has, or that a layer, an expert or a quantized module lacks although its equals have
//     it.
//   - A missing module that a known architecture needs. Optional biases and norms, shared experts and the parts of
//     fused experts are not examined.
package integrity
