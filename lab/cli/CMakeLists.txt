stitch_program(stitch-lab
  program
)
