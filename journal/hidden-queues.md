# Floods behind a full pool of connections

Two changes tried to serve such a flood better. They helped a server on one core, gained nothing in the whole city, and were both taken back in 18c609dd. Their figures were not kept, so this comes from the commits.

| Commit | Problem | What it tried |
|---|---|---|
| ad3d86b2 | A caller that queues for its own connections hides its queue from the server. | Measure a line by its open jobs, and have less patience with one that grew fast. |
| ad3d86b2 | In a flood, sockets got under half of a loop, because work took a turn after every look at 128 of them. | Read the sockets first. |
| 1b46b9dc | Searches that kept asking a busy gateway held their connections for their whole wait, so the caller's other requests could not even be refused. | Do not ask again during an overload. |
