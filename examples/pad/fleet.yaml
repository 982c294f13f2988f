name: pad
limits:
  message: 16MiB # A paste is one message, and so is the whole document for someone who joins.
env:
  MODEL_URL: http://127.0.0.2:8090/ # That is mock-model.js.
