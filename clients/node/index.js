export { connect } from "./connect.js";
export { Exact } from "./exact-json.js";
