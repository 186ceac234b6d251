// An address from a teammate, or from an earlier run, opens with the token that this browser last used on this port.
const [, given, view] = location.pathname.split("/");
const token = localStorage.getItem("token");
if (token && token !== given) location.replace(`/${token}/${view || "health"}${location.search}`);
