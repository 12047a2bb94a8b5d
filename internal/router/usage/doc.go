// Package usage accounts for a router's client requests: one record for each in
// a log, Prometheus metrics, and the recent rates that the leader receives.
//
// A response's last bytes wait until its record is in the file, for at most 50 ms. After a slower write none waits
// until a write is fast again. A crash therefore loses only the records of open requests, of responses over 32 KiB in
// delivery, and of canceled requests whose prompts are being counted. The file is fsynced every second, and records
// whose fsync fails are written again at the same offsets. Up to 64 MiB wait in memory for a failing disk, and a
// shutdown waits 10 s for it.
//
// If a request is canceled before the engine has counted its prompt, the router asks the worker to tokenize it, which
// delays the record by up to 2 s. A router asks for up to 512 prompts and 16 MiB a second, and holds up to 48 MiB of
// their bodies outside its request memory. The count stays null for a request that was queued or spilled, has images or
// is an embedding, and on an engine other than llama-server or vLLM with the plugin.
package usage
