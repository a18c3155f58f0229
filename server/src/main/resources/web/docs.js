SwaggerUIBundle({
  url: "openapi.yaml",
  dom_id: "#api",
  deepLinking: true,
  validatorUrl: null,
  // Colouring makes an element of every token, and an ordinary answer has tens of thousands.
  syntaxHighlight: false,
});
