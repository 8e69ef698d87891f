// Asking the viewer's process, with the key from its address.

export class Refused extends Error {}

let edition = {};
let successor = null; // The key and the greeting of the viewer that the job would start next.
const seals = new Map(); // By key. Whoever takes the port of a viewer that has gone lacks its seal.

export const key = () => sessionStorage.getItem("key");

// Only the key of an address is ever sent, since other text might be the run's token.
export function useKey(text) {
  sessionStorage.setItem("key", /#key=(\w+)$/.exec(text.trim())?.[1] ?? "?");
}

// The answer, or null if there is no such thing (any more).
export async function ask(path, query = {}) {
  const shown = key() ?? "";
  if (!/^\w+$/.test(shown)) throw new Refused();
  const headers = { Authorization: `Bearer ${shown}` };
  const signal = AbortSignal.timeout(path === "field" ? 60000 : 4000);
  const answer = await fetch(`api/${path}?${new URLSearchParams({ ...query, ...edition })}`, { headers, signal });
  if (successor && answer.headers.get("Gridlink-Greeting") === successor.greeting) {
    sessionStorage.setItem("key", successor.key);
    location.reload();
    throw new Error("The next viewer answers.");
  }
  const seal = answer.headers.get("Gridlink-Seal");
  if (!seal || seal !== (seals.get(shown) ?? seal)) throw new Refused();
  seals.set(shown, seal);
  if (answer.status === 404) return null;
  if (answer.status === 409) location.reload(); // Another viewer answers, perhaps on another grid.
  if (!answer.ok) throw new Error(answer.statusText);
  const found = await (path === "field" ? answer.arrayBuffer() : answer.json());
  if (path === "catalogue") edition = { edition: found.edition };
  if (path === "status") successor = found.successor;
  return found;
}
