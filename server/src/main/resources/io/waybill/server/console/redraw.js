/**
 * Makes an element's children like the given ones, and changes only what differs. The elements that stay keep their
 * scroll, and the focus stays on the link to the same place even if its row moves.
 */
export function redraw(root, children) {
  const focused = root.contains(document.activeElement) ? document.activeElement : null;
  const [href, card] = [focused?.href, focused?.closest(".card")];
  patchChildren(root, children);
  if (href && document.activeElement.href !== href) {
    focused.blur();
    [card ?? root, root].flatMap((it) => [...it.querySelectorAll("a")])
      .find((it) => it.isConnected && it.href === href)?.focus({ preventScroll: true });
  }
}

/** Siblings that come and go have a data-key, so that they take no other's place. */
const kindOf = (node) => `${node.nodeName} ${node.dataset?.key}`;

function patchChildren(parent, children) {
  const kinds = new Set(children.map(kindOf));
  for (const old of [...parent.childNodes]) if (!kinds.has(kindOf(old))) old.remove();
  children.forEach((next, i) => {
    const old = parent.childNodes[i];
    if (old && kindOf(old) === kindOf(next)) patch(old, next);
    else parent.insertBefore(next, old ?? null);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

function patch(old, next) {
  if (old.isEqualNode(next)) return;
  if (old instanceof Text) {
    old.data = next.data;
    return;
  }
  for (const name of old.getAttributeNames()) if (!next.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of next.attributes) old.setAttribute(name, value);
  patchChildren(old, [...next.childNodes]);
}
