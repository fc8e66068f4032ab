"""From a request's text to its prompt's token ids."""
