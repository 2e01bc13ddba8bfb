floe_add_library(floe_client floe_wire Threads::Threads)
