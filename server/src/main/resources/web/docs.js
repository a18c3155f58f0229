// This page shows a reply only once it has ended.
const exceptForStreams = (Button, { React }) => (props) =>
  props.path === "/v1/watch"
    ? React.createElement("p", null, "This page cannot show a stream. Open the watch with curl -N.")
    : React.createElement(Button, props);

SwaggerUIBundle({
  url: "openapi.yaml",
  dom_id: "#api",
  deepLinking: true,
  validatorUrl: null,
  // Colouring makes an element of every token, and an ordinary answer has tens of thousands.
  syntaxHighlight: false,
  plugins: [{ wrapComponents: { execute: exceptForStreams } }],
});
