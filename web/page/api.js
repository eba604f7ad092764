import {query} from './route.js';
import {undisturbed} from './slot.js';

const TOKEN = 'stitch-token';
const NO_ANSWER = 'This stitcher does not answer.';

export class ApiError extends Error {
  /**
   * @param {number} status 0 if there was no reply.
   * @param {string} message
   */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/**
 * Kept until the tab is closed.
 * @param {string} token
 */
export function useToken(token) {
  sessionStorage.setItem(TOKEN, token);
}

/**
 * Asks one question of docs/api.md.
 * @param {string} question
 * @param {import('./route.js').Route} parameters
 * @param {AbortSignal} [signal]
 */
async function call(question, parameters, signal) {
  if (globalThis.savedAnswers) throw new ApiError(404, 'That was not saved in this file.');
  const token = sessionStorage.getItem(TOKEN);
  /** @type {Record<string, string>} */
  const headers = token ? {Authorization: `Bearer ${token}`} : {};
  // A relative address would inherit any user and password in the page's, which fetch refuses.
  const url =
      new URL(`api/v1/${question}?${query(parameters)}`, location.origin + location.pathname);
  const reply = await fetch(url.href, {headers, signal}).catch(() => {
    throw new ApiError(0, NO_ANSWER);
  });
  if (reply.ok) return reply;
  if (reply.status === 401) {
    throw new ApiError(
        401, token ? 'That token was refused.' : 'It is in the file given to --token-file.');
  }
  const body = await reply.json().catch(() => ({error: reply.statusText}));
  throw new ApiError(reply.status, body.error);
}

/**
 * For an answer of one object a line. It is handed over once it can be drawn.
 * @type {(...args: Parameters<typeof call>) => Promise<Listed<any>>}
 */
export async function askList(...args) {
  const saved = globalThis.savedAnswers?.[args[0]];
  if (saved) return saved;
  const reply = await call(...args);
  const text = await reply.text().catch(() => {
    throw new ApiError(0, NO_ANSWER);
  });
  await undisturbed();
  const rows = text.split('\n').filter(line => line).map(line => JSON.parse(line));
  return {rows, note: reply.headers.get('Stitch-Note') ?? ''};
}

/** @type {(...args: Parameters<typeof call>) => Promise<any>} */
export const ask = async (...args) => (await askList(...args)).rows[0];

/**
 * Null for recordings, which have no cluster.
 * @type {(signal: AbortSignal) => Promise<Status|null>}
 */
export const askStatus = (signal) => ask('status', {}, signal).catch(error => {
  if (error instanceof ApiError && error.status === 404) return null;
  throw error;
});

/**
 * A plain link could not carry the token.
 * @type {(question: string, file: string, parameters?: import('./route.js').Route) =>
 *     Promise<void>}
 */
export async function download(question, file, parameters = {}) {
  const href = URL.createObjectURL(await (await call(question, parameters)).blob());
  Object.assign(document.createElement('a'), {href, download: file}).click();
  URL.revokeObjectURL(href);
}
