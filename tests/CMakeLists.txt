add_subdirectory(client)
add_subdirectory(task_api)
add_subdirectory(programs)
add_subdirectory(campaign)
