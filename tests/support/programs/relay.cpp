#include "relay.c"
