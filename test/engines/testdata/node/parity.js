// Makes each call on each target with the OpenAI SDK and the Vercel AI SDK, and prints
// {name: [result for each target]}. Standard input has {targets, calls, isMock}.
import { json } from "node:stream/consumers";
import { createOpenAI } from "@ai-sdk/openai";
import { createOpenAICompatible } from "@ai-sdk/openai-compatible";
import { embed, generateText, streamText, tool } from "ai";
import OpenAI from "openai";
import { z } from "zod";

globalThis.AI_SDK_LOG_WARNINGS = false;
const { targets, calls, isMock } = await json(process.stdin);
const tools = { get_weather: tool({ inputSchema: z.object({ city: z.string() }) }) };

async function callOpenAI({ baseURL, apiKey, model }, { path, body }) {
  const client = new OpenAI({ baseURL, apiKey, maxRetries: 0 });
  const resource = path === "chat/completions" ? client.chat.completions : client[path];
  const objects = [];
  try {
    const response = await resource.create({ ...body, model });
    for await (const object of body.stream ? response : [response]) objects.push(object);
    return { objects };
  } catch (error) {
    if (!(error instanceof OpenAI.APIError)) throw error;
    return { objects, error: { status: error.status, body: error.error } };
  }
}

async function callVercel(generate, options) {
  let streamError;
  try {
    const onError = ({ error }) => (streamError = error);
    const result = await generate({ temperature: 0, maxOutputTokens: 16, maxRetries: 0, onError, ...options });
    const { inputTokens, outputTokens } = await result.usage;
    const summary = {
      text: await result.text,
      reasoning: (await result.finalStep).reasoningText,
      toolCalls: (await result.toolCalls).map(({ toolCallId, toolName, input }) => ({ toolCallId, toolName, input })),
      finishReason: await result.finishReason,
      usage: { inputTokens, outputTokens },
    };
    return { objects: [summary], error: streamError?.message };
  } catch (error) {
    return { error: (streamError ?? error).message };
  }
}

const runners = Object.fromEntries(calls.map((call) => [`openai-node/${call.name}`, (target) => callOpenAI(target, call)]));
const getChatModel = (target) => createOpenAICompatible({ name: "engine", includeUsage: true, ...target })(target.model);
const getResponsesModel = (target) => createOpenAI(target).responses(target.model);
const stateless = { providerOptions: { openai: { store: false } } };
const vercelCalls = isMock
  ? {
      tools: [getChatModel, { prompt: "replay=tools", tools }],
      reasoning: [getChatModel, { prompt: "replay=reasoning" }],
      responses: [getResponsesModel, { prompt: "replay=responses", tools, ...stateless }],
    }
  : { chat: [getChatModel, { prompt: "Hi" }] };
for (const [name, [getModel, options]] of Object.entries(vercelCalls)) {
  for (const generate of [generateText, streamText]) {
    runners[`vercel/${name}/${generate.name}`] = (target) => callVercel(generate, { model: getModel(target), ...options });
  }
}
if (isMock) {
  runners["vercel/embed"] = async (target) => {
    const { embedding } = await embed({ model: createOpenAI(target).embedding(target.model), value: "replay=embeddings" });
    return { objects: [{ embedding }] };
  };
}

const results = {};
for (const [name, run] of Object.entries(runners)) {
  results[name] = [];
  for (const target of targets) results[name].push(await run(target));
}
console.log(JSON.stringify(results));
